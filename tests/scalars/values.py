"""The values that arguments take: edge cases mostly, as text that both systems read."""
from typing import NamedTuple


class Domain(NamedTuple):
    type: str
    edges: list
    draw: object = None


def words(text):
    return text.split("|")


def digits(most, scale=0):
    def draw(rng):
        size = str(rng.randrange(10 ** rng.randint(1, most))).rjust(scale + 1, "0")
        return rng.choice(["", "-"]) + (f"{size[:-scale]}.{size[-scale:]}" if scale else size)

    return draw


def date(rng):
    return f"{rng.choice([rng.randint(1, 9999), rng.randint(2020, 2030)]):04}-{rng.randint(1, 12):02}-{rng.randint(1, 28):02}"


def time(rng):
    return f"{rng.randrange(24):02}:{rng.randrange(60):02}:{rng.randrange(60):02}.{rng.randrange(10 ** 6):06}"


def interval(rng):
    units = rng.sample(words("years|mons|weeks|days|hours|minutes|seconds"), rng.randint(1, 4))
    return " ".join(f"{rng.choice([rng.randint(-50, 400), round(rng.uniform(-9, 40), 3)])} {unit}" for unit in units)


def address(rng):
    groups = ":".join(rng.choices(["0", "0", "1", "a", "ffff"], k=8))
    return rng.choice([f"10.{rng.choice([1, 9, 10])}.2.{rng.randrange(256)}/{rng.randint(5, 32)}", f"{groups}/{rng.choice([0, 17, 64, 128])}"])


def pattern(rng, depth=2):
    atoms = words(r"a|b|A|é|.|\.|\d|\w|\s|\W|[ab]|[^a]|[a-c1]|[]a]|[a-]|[[:alpha:]]|[\d.]| |-|{|}|&|~|[a&&b]|\b|\1|#")

    def piece():
        atom = f"({rng.choice(['', '', '?:'])}{pattern(rng, depth - 1)})" if depth and rng.random() < 0.2 else rng.choice(atoms)
        return atom + rng.choice(["", "", "", "", "*", "+", "?", "{2}", "{1,2}", "{0,}"] + ["*?"] * (rng.random() < 0.1))

    def branch():
        return "^" * (rng.random() < 0.1) + "".join(piece() for _ in range(rng.randint(1, 3))) + "$" * (rng.random() < 0.1)

    return "|".join(branch() for _ in range(rng.choice([1, 1, 1, 2])))


def text(alphabet):
    return lambda rng: "".join(rng.choices(alphabet, k=rng.randrange(9)))


FIELDS = words("YYYY|YY|IYYY|IW|ID|Q|Month|Mon|MM|WW|Day|Dy|DDD|DD|HH24|HH12|HH|MI|SS|SSSS|MS|US|AM|PM|FM|FM|-|:| |%|\"at\"|é|,")
UNITS = words("microseconds|milliseconds|second|minute|hour|day|week|month|quarter|year|decade|century|millennium|"
              "dow|isodow|doy|isoyear|epoch|HOUR|days")

DOMAINS = {
    "boolean": Domain("BOOLEAN", ["true", "false"]),
    "smallint": Domain("SMALLINT", words("0|1|-1|2|7|32767|-32768"), digits(4)),
    "int": Domain("INT", words("0|1|-1|2|-3|31|32|233|55296|2147483647|-2147483648"), digits(9)),
    "bigint": Domain("BIGINT", words("0|1|-1|5|64|9007199254740993|9223372036854775807|-9223372036854775808"), digits(18)),
    "few": Domain("INT", words("0|1|-1|2|-2|3"), lambda rng: str(rng.randint(-6, 32))),
    "whole": Domain("DECIMAL(12, 0)", words("0|1|-1|15|999999999999"), digits(12)),
    "money": Domain("DECIMAL(9, 2)", words("0.00|0.50|-0.50|1.50|2.50|-2.50|0.10|0.30|1.00|9999999.99|-9.95"), digits(9, 2)),
    "precise": Domain("DECIMAL(18, 6)", words("0.000000|0.000001|-0.500000|1.005000|999999999999.999999"), digits(18, 6)),
    "double": Domain("DOUBLE PRECISION", words(
        "0|-0|1|-1|0.5|-0.5|1.5|2.5|-2.5|0.1|1.005|2.675|0.49999999999999994|8|10|1000|1e15|123456789012345.6|0.0001|0.00001|"
        "2147483647.5|9223372036854775808|1e22|1.7976931348623157e308|5e-324|NaN|Infinity|-Infinity"),
        lambda rng: repr(rng.uniform(-1, 1) * 10 ** rng.choice([0, 0, 1, 2, 5, 9, -7]))),
    "text": Domain("VARCHAR", words("| |a|ab|aab|abab|A b|  a b  |é|Éß straße|İi ΑΣ|a\nb|10.1.2.3|a,b,,c|%|_|\\|o'k|日本語|😀a|1a-2b_c"),
                   text("aaabbA1. é-")),
    "date": Domain("DATE", words("1970-01-01|1969-12-31|2000-02-29|2027-01-03|2024-12-30|2027-01-31|0001-01-01|9999-12-31"), date),
    "timestamp": Domain("TIMESTAMP", words(
        "1970-01-01 00:00:00|1969-12-31 23:59:59.999999|2000-12-31 12:00:00|2024-02-29 00:30:00.5|2027-01-03 23:59:59|"
        "2027-01-31 09:15:00.250|2027-03-01 00:00:00|0001-01-01 00:00:00|9999-12-31 23:59:59.999999"),
        lambda rng: f"{date(rng)} {time(rng)}"),
    "time": Domain("TIME", words("00:00|24:00:00|23:59:59.999999|12:00:00|9:5"), time),
    "interval": Domain("INTERVAL", words(
        "0|1 day|24 hours|1 mon|30 days|-1 mon|1 year|360 days|15 minutes|90min|1h30m|-1 day +2 hours|1 mon -1 second|1.5 years|"
        "1.5 months|0.5 weeks|1 microsecond|3 days 04:05:06.5|-01:30|1 2:03:04|@ 2 hours ago|-14 mons|1 century 2 decades"), interval),
    "inet": Domain("INET", words("10.1.2.3|10.1.2.3/8|10.0.0.0/8|10.1.0.0/16|0.0.0.0/0|255.255.255.255|::1|::/0|::ffff:10.1.2.3|::10.1.2.3|"
                                 "2001:DB8:0:1:0:0:0:1/64|2001:db8::/32"), address),
    "cidr": Domain("CIDR", words("10.0.0.0/8|10.0.0.0/7|10.1/16|10.1.2.3|9.0.0.0/8|0.0.0.0/0|::/0|2001:db8::/32|2001:db8:0:1::/64")),
    # Strings that mean something.
    "unit": Domain("VARCHAR", UNITS),
    "unscaled": Domain("NUMERIC", words("0|0.00|1|-1|2|0.5|-2.50|10000|9999.9999|0.33333333333333333333|-0.000000000012|1000|3.0|"
                                        "1234567890.12345678901234567890123456789012345"), lambda rng: digits(24, rng.randrange(22))(rng)),
    "digits": Domain("VARCHAR", ["FM999,999,990.00", "999.99", "0000"], lambda rng: rng.choice(["", "FM"]) + rng.choice(["9", "0", "99,909", "9G999G999G999"])
                     + rng.choice(["", ".9", "D00", ".909"]) + rng.choice(["", "%", ' "ms"'])),
    "format": Domain("VARCHAR", ["YYYY-MM-DD HH24:MI:SS"], lambda rng: "".join(rng.choices(FIELDS, k=rng.randint(1, 5)))),
    "zone": Domain("VARCHAR", words("UTC|utc|Europe/London|europe/paris|America/New_York|America/Sao_Paulo|Asia/Kolkata|Asia/Kathmandu|"
                                    "Australia/Lord_Howe|Pacific/Apia|Etc/GMT+5|CET|EST|pdt|Mars/Olympus")),
    "offset": Domain("INTERVAL", words("0|2 hours|-05:00|5:45|-1.5 seconds|1 day")),
    "width": Domain("INTERVAL", words("1 second|5 minutes|7 minutes|1 hour|6 hours|1 day|36 hours|1 week|0|-1 hour")),
    "layout": Domain("VARCHAR", words('YYYY-MM-DD|yyyy/mm/dd hh24:mi|YYYY-MM-DD HH24:MI:SS.MS|YYYY.MM.DD HH24:MI:SS,US|YYYY-MM|YYYY-DD-MM')),
    "written": Domain("VARCHAR", words("2027-01-04|2027/1/4|2027-02-30|2024-02-29 23:59:59.5|2027-01-04 24:00|2027-13-01|2027|44-3-15 9:5"),
                      lambda rng: f"{date(rng)} {time(rng)[:12]}"),
    "pattern": Domain("VARCHAR", ["", "a|ab", "(a)(b)?", r"(\d+)\.(\d+)", "a.b", "(?i)É", "a*", "(", "[a", "a{2,1}"], pattern),
    "replacement": Domain("VARCHAR", words(r"|x|\1|<\2\1>|\&\&|$1|\\|a\q")),
    "flags": Domain("VARCHAR", words("|i|i|g|gi")),
    "like": Domain("VARCHAR", words(r"|%|_|a%|%b|%a_b%|\%|\_|\\|\a%|É%|%ß%|%σ|i%|10.1.%"), text("ab%%_A.é")),
    "address": Domain("VARCHAR", words("10.1.2.3|10.2.0.0|0.0.0.0|255.255.255.255|::1|2001:DB8::1|::ffff:10.1.2.3")),
    "subnet": Domain("VARCHAR", words("10.0.0.0/15|10.1.2.3/8|0.0.0.0/0|10.1.2.3|::/0|2001:db8::/32")),
    "written_address": Domain("VARCHAR", words("|x|10/8|10.1/24|10.1.2|010.001.2.3|10.1.2.3/8|10.1.2.3/33|256.1.1.1|1.2.3.4.5|1.2.3.4/|1.2.3.4/+8|"
                                               "::|1::2::3|::1/129|FE80::/10|::1.2.3.4/96"), address),
    "spelling": Domain("VARCHAR", words(
        "| 12 |+5|-0|1.5|.5|5.|1e3|1E-2|1.005|-2.5|99999|1e40|1e400|0x1F|1_000|--1|1 2|NaN|inf|-Infinity|t|TRUE|of|o|y|no|0|1|x|"
        "2027-01-04|2027-1-4|2027-02-30|2027-01-04 09:15|2027-01-04T09:15:00.25Z|2027-01-04 24:00:00|2027-01-04 23:59:60|"
        "2027-01-04 09:15:00.1234567|2027-01-04 25:00|0044-03-15 BC|20270104|Jan 4 2027|09:15|09:15:07.5|1 day|P1D|1-2|1 fortnight|"
        "1 day 2|2 hours ago|1.5 days 3.25 hours|- 1 day|1:2.5")),
}

#: The domains from which an argument of each type in docs/functions.md is drawn, with those that may stand for it.
INTEGERS, DECIMALS = ["smallint", "int", "int", "bigint", "few"], ["whole", "money", "precise"]
ADDRESSES = ["inet", "inet", "cidr"]
NUMBERS = INTEGERS + DECIMALS + ["double"] * 3
OF_TYPE = {"INTEGER": INTEGERS + ["few"] * 4, "DECIMAL": DECIMALS * 3 + ["int"], "DOUBLE": ["double"] * 12 + ["few", "money"],
           "VARCHAR": ["text"], "DATE": ["date"], "TIMESTAMP": ["timestamp"] * 5 + ["date"], "TIME": ["time"],
           "INTERVAL": ["interval"], "BOOLEAN": ["boolean"], "NUMBER": NUMBERS, "NUMERIC": ["unscaled"], "INET": ADDRESSES}
PLAIN = list(DOMAINS)[:list(DOMAINS).index("unit")]


def draw(rng, name):
    domain = DOMAINS[name]
    return domain.draw(rng) if domain.draw and rng.random() < 0.4 else rng.choice(domain.edges)


def quoted(value):
    return "NULL" if value is None else "'" + value.replace("'", "''") + "'"
