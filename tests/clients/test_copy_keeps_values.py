"""`COPY FROM` reads what PostgreSQL's own `COPY TO` writes. Bug 3287."""
from analyst import log_in


def test_the_first_value_keeps_its_first_character(cluster):
    with log_in(cluster) as session:
        session.execute("CREATE TABLE marks (s VARCHAR, n INT)")
        with session.cursor().copy("COPY marks FROM STDIN") as copy:
            copy.write_row(["\ufeffa", 1])
        assert session.execute("SELECT max(s) FROM marks").fetchone() == ("\ufeffa",)


def test_a_space_may_be_the_delimiter_after_a_quote(cluster):
    with log_in(cluster) as session:
        session.execute("CREATE TABLE requests (s VARCHAR, a INT, b INT)")
        with session.cursor().copy("COPY requests FROM STDIN CSV DELIMITER ' '") as copy:
            copy.write('"GET /" 200 17\n')
        assert session.execute("SELECT max(s), sum(a), sum(b) FROM requests").fetchone() == ("GET /", 200, 17)
