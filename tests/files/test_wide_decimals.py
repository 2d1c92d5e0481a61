"""`load --create` makes a table that holds the decimals it was guessed from, or makes none."""
from decimal import Decimal

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from cluster import Refused
from files.test_files_stored_wrongly import load


def create(cluster, file, digits, scale, values):
    amounts = pa.array([*map(Decimal, values), None], pa.decimal128(digits, scale))
    pq.write_table(pa.table({"n": range(len(amounts)), "amount": amounts}), file)
    load(cluster, file.stem, file, "--create")


@pytest.mark.parametrize("digits, scale, made", [(38, 18, "DECIMAL(18,7)"), (38, 2, "DECIMAL(18,2)"), (12, 4, "DECIMAL(12,4)")])
def test_the_guessed_column_holds_the_values(cluster, tmp_path, digits, scale, made):
    create(cluster, tmp_path / f"scale_{scale}.parquet", digits, scale, ["12345.25", "-0.5"])
    assert Decimal(cluster.rows(f"SELECT sum(amount) FROM scale_{scale}")[0][0] or 0) == Decimal("12344.75")
    assert cluster.request(f"/v1/tables/scale_{scale}")["columns"][1]["type"].replace(" ", "") == made


def test_no_table_is_made_for_values_that_no_decimal_holds(cluster, tmp_path):
    create(cluster, tmp_path / "too_fine.parquet", 38, 18, ["1.123456789012345678"])
    with pytest.raises(Refused, match="unknown_table"):
        cluster.request("/v1/tables/too_fine")
