"""Drives a new Superset through its own API, with no server and no browser, and prints each step's outcome. Run by clients.py."""
import os
import sys
import tempfile
from importlib import import_module
from pathlib import Path
from typing import Any


def new_superset(home: str) -> Any:
    config = Path(home, "config.py")
    config.write_text(f"SECRET_KEY = {os.urandom(32).hex()!r}\nWTF_CSRF_ENABLED = TALISMAN_ENABLED = RATELIMIT_ENABLED = False\n")
    os.environ.update(SUPERSET_HOME=home, SUPERSET_CONFIG_PATH=str(config), SCARF_ANALYTICS="false")
    app = import_module("superset.app").create_app()
    with app.app_context():
        superset = import_module("superset")
        import_module("flask_migrate").upgrade()
        superset.appbuilder.add_permissions(update_perms=True)
        superset.security_manager.sync_role_definitions()
        superset.security_manager.add_user("admin", "a", "a", "a@example.com", superset.security_manager.find_role("Admin"), "admin")
        superset.db.session.commit()
    client = app.test_client()
    client.post("/login/", data={"username": "admin", "password": "admin"})
    return client


def main(url: str, query: str) -> None:
    with tempfile.TemporaryDirectory() as home:
        client = new_superset(home)

        def step(name: str, path: str, body: Any = None, pick: Any = lambda reply: "done") -> None:
            reply = client.open(f"/api/v1/{path}", method="POST" if body else "GET", json=body)
            print(f"{name}\t{pick(reply.json) if reply.status_code < 300 else f'FAILED {reply.json}'}")

        names = lambda columns: [column.get("column_name") or column["name"] for column in columns]
        step("connect", "database/", {"database_name": "logs", "sqlalchemy_uri": url})
        step("schemas", "database/1/schemas/", pick=lambda reply: sorted(reply["result"]))
        step("tables", "database/1/tables/?q=(schema_name:public)", pick=lambda reply: reply["result"])
        step("columns", "database/1/table_metadata/?name=flows&schema=public", pick=lambda reply: reply["columns"])
        step("SQL Lab", "sqllab/execute/", {"database_id": 1, "schema": "public", "sql": query}, lambda reply: reply["data"])
        step("a view as a dataset", "dataset/", {"database": 1, "schema": "public", "table_name": "named"})
        step("its columns", "dataset/1", pick=lambda reply: names(reply["result"]["columns"]))
        metric = {"expressionType": "SQL", "sqlExpression": "sum(bytes)", "label": "bytes"}
        chart = {"columns": ["site"], "metrics": [metric], "orderby": [[metric, False]]}
        step("its chart", "chart/data", {"datasource": {"id": 1, "type": "table"}, "queries": [chart]}, lambda reply: reply["result"][0]["data"])
        step("a virtual dataset", "dataset/", {"database": 1, "schema": "public", "table_name": "by_app", "sql": query})


if __name__ == "__main__":
    main(*sys.argv[1:])
