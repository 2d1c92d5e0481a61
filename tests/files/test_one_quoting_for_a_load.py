"""No load that succeeds has read its file in two ways, or as NULL what its writer shows to be none. Bugs 1827 and 1828."""
import itertools
import re
import subprocess

import pytest

from cluster import refused

NUMBERS = itertools.count()


class Load:
    def __init__(self, cluster, folder):
        self.cluster, self.folder, self.table, self.resume = cluster, folder, f"messages{next(NUMBERS)}", []
        cluster.ask(f"CREATE TABLE {self.table} (n INT, message VARCHAR, bytes INT)")

    def __call__(self, text, *flags, name="log.tsv"):
        """Whether it succeeds. Each run but the first resumes."""
        (file := self.folder / name).write_text(text)
        argv = [self.cluster.binary, "load", "--cluster", self.cluster.directory, self.table, file, *self.resume, *flags]
        done = subprocess.run(argv, capture_output=True, text=True, cwd=self.folder, check=False)
        self.said, self.resume = done.stderr, self.resume or ["--resume", re.search(r"--resume (\w+)", done.stderr)[1]]
        return done.returncode == 0

    def stored(self):
        groups = self.cluster.rows(f"SELECT n, message, count(*) FROM {self.table} GROUP BY 1, 2 ORDER BY 1, 2")
        return [text for _, text, count in groups for _ in range(count)]


@pytest.fixture
def load(cluster, tmp_path):
    return Load(cluster, tmp_path)


def quoting(name):
    return ["--quoting", name] if name else []


@pytest.mark.parametrize("batch_rows", ["1", "100"])
@pytest.mark.parametrize(("text", "first", "second"), [
    ("", "csv", "backslash"), ('"up"', "none", "csv"), ('"up"', "csv", "none"), ("a\\tb", "backslash", "none"), ("a\\tb", "csv", "backslash")])
def test_no_load_is_resumed_with_a_quoting_that_changes_its_rows(load, batch_rows, text, first, second):
    start = f"n\tmessage\n1\t{text}\n"
    assert load(start, "--batch-rows", batch_rows, *quoting(first))
    [value], grown = load.stored(), start + f"2\t{text}\n"
    assert not load(grown, "--batch-rows", batch_rows, *quoting(second)) and "nothing was added" in load.said
    assert load(grown, "--batch-rows", batch_rows, *quoting(first)) and load.stored() == [value, value]


@pytest.mark.parametrize("batch_rows", ["1", "100"])
def test_nor_is_one_that_had_no_quoting(load, batch_rows):
    start = "n\tmessage\tbytes\n1\tx\t\n2\t\t5\n"
    assert load(start, "--batch-rows", batch_rows)
    grown = start + "3\t\t5\n"
    assert not load(grown, "--batch-rows", batch_rows, "--quoting", "backslash") and "nothing was added" in load.said
    assert load(grown, "--batch-rows", batch_rows) and load.stored() == ["x", None, None]


@pytest.mark.parametrize("batch_rows", ["1", "100"])
@pytest.mark.parametrize(("said", "written", "value"), [("csv", '"a""b"', 'a"b'), ("none", '"up"', '"up"'), ("backslash", "a\\tb", "a\tb")])
def test_the_quoting_that_a_load_asks_for_resumes_it(load, batch_rows, said, written, value):
    start = 'n\tmessage\n1\track 19"\n'
    assert load(start, "--batch-rows", batch_rows)
    grown = start + f"2\t{written}\n"
    assert not load(grown, "--batch-rows", batch_rows) and "--quoting" in load.said
    for text in grown, grown + "3\tlast\n":
        assert load(text, "--batch-rows", batch_rows, "--quoting", said), load.said
    assert load.stored() == ['rack 19"', value, "last"]


COPIED = "n\tmessage\tbytes\n1\t\t5\n2\tup\t\\N\n"


def test_an_empty_text_beside_a_null_of_copy_is_no_null(cluster, load):
    assert not load(COPIED) and "line 2, column message" in load.said and "--quoting backslash" in load.said
    assert "quoting=backslash" in str(refused(cluster.append, load.table, COPIED))
    assert load(COPIED, "--quoting", "backslash") and load.stored() == ["", "up"]


@pytest.mark.parametrize("flags", [[], ["--bad-rows", "bad.tsv"]], ids=["plain", "set_aside"])
def test_a_later_null_of_copy_ends_the_load(load, flags):
    assert not load(COPIED.replace("\t5", "\t"), "--batch-rows", "1", *flags) and "anew with `--quoting backslash`" in load.said


def test_an_empty_text_beside_an_empty_number_is_null_with_a_note(load):
    assert load("n\tmessage\tbytes\n1\t\t5\n2\tup\t\n") and "line 2: an empty text is stored as NULL" in load.said
    assert load.stored() == [None, "up"]


@pytest.mark.parametrize("written", ["\\N", "DOMAIN\\\\ops", '"up"'])
def test_a_tsv_of_one_column_is_not_taken_for_rfc_4180(load, written):
    assert not load(f"message\n{written}\n") and "line 2, column message" in load.said and "--quoting" in load.said


def test_its_commas_are_text(load):
    assert load("message\nOslo, Norway\n") and load.stored() == ["Oslo, Norway"]


def test_a_csv_of_one_column_is_rfc_4180(load):
    assert load('message\n"a,b"\nC:\\temp\n', name="log.csv") and load.stored() == ["C:\\temp", "a,b"]
