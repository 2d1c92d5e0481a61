"""An exact quantile of strings makes no copy of a string for each group that has it."""
import statistics

SWITCHES, MESSAGES, COPIES = 1000, 40, 2000


def test_long_strings_that_all_groups_share(start_cluster):
    """Each group with each of its strings would take 320 MB, and the answer takes 8."""
    cluster = start_cluster()
    cluster.ask("CREATE TABLE errors (switch_id INT, message VARCHAR, n INT)")
    of_switch = [[f"m{(switch + n) % 100:03}" for n in range(MESSAGES)] for switch in range(SWITCHES)]
    cluster.deliver("errors", "switch_id,message\n" + "".join(f"{switch},{text}\n" for switch, texts in enumerate(of_switch) for text in texts))
    before = cluster.memory_mib(0, "VmHWM")
    sql = f"SELECT switch_id, left(quantile_disc(repeat(message, {COPIES}), 0.5), 4) FROM errors GROUP BY 1 ORDER BY 1"
    assert cluster.rows(sql, peer=0) == [[switch, statistics.median_low(texts)] for switch, texts in enumerate(of_switch)]
    assert cluster.memory_mib(0, "VmHWM") - before < 256
