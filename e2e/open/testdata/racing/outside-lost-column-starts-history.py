"""A failover to a standby with the slot and every commit that nodes have read starts no new history, although it loses an ADD COLUMN.

The standby is in synchronized_standby_slots, and gets the log a second late. It gets nothing from the migration on, and the primary
crashes 1.3 s later. So the stream never had that commit. With CONTROL=1 there is no migration. It needs PostgreSQL 17 or later.
"""
import sys
import time
from drive import finish, psql, wait_for
from fleet import first_result, watch
from outside_standby import CONTROL, Pair

pair = Pair("CREATE TABLE t (id int PRIMARY KEY, n int)", "CREATE TABLE other (id int PRIMARY KEY)", "INSERT INTO t VALUES (1, 0)",
            "GRANT SELECT ON t, other TO authenticated")
user = first_result(watch(pair.nodes, "SELECT n FROM t", sub="1"))
pair.delay = 1
time.sleep(3.6)  # The stream then comes in bursts a second apart, and this is between two.
pair.broken = True
if not CONTROL:
    psql(pair.old.url, "ALTER TABLE other ADD note text")
time.sleep(1.3)
pair.fail_over()
psql(pair.new.url, "UPDATE t SET n = 1")
current = wait_for(lambda: user.results()[-1]["rows"] == [["1"]], 40)
resets = [event["reason"] for event in user.of("reset")[1:]]
reasons = [line.split("reason=")[1].strip() for node in pair.nodes for line in open(node.log) if "cannot be continued" in line and "reported by" not in line]
finish(current and not resets, f"a reader of another table was {'current' if current else 'not current'} after the failover, with the resets {resets} {reasons[:1]}")
