#!/bin/bash
# far.sh N "MICROS readers…" …: the database and the readers are in two network namespaces of their own, a round trip apart.
S=${S:-/var/tmp/bare}; B=${B:-/var/tmp/pg18/bin}; W=$PWD; T=$W/workloads/tallyhouse; A=bare-db-$$; R=bare-reader-$$; N=$1; shift
on() { c=$1; shift; if [ -n "$SHARED" ]; then exec "$@"; else exec taskset -c $c "$@"; fi; }
gcc -O2 -x c internal/lab/bare/link.c.txt -o $S/link -lpthread && ip netns add $A && ip netns add $R || exit 1
trap 'kill $G $L; runuser -u postgres -- $B/pg_ctl -D $S/data stop >/dev/null; ip netns del $A; ip netns del $R' EXIT
[ -n "$CC" ] && ip netns exec $A sysctl -qw net.ipv4.tcp_congestion_control=$CC
cd $S; ip -n $A link set lo up; grep -q 10.77 data/pg_hba.conf || echo "host all all 10.77.0.0/24 trust" >> data/pg_hba.conf
(on 0-17 ip netns exec $A runuser -u postgres -- $B/pg_ctl -D data -w -l log start -o "-p 5432 -k $S -h 0.0.0.0 -c wal_level=logical -c timezone=UTC -c shared_buffers=4GB -c max_wal_size=${WAL:-20GB} -c min_wal_size=${WAL:-20GB} -c checkpoint_timeout=30min -c wal_sender_timeout=4s -c max_connections=700 -c max_wal_senders=20 -c max_replication_slots=20 $SET" >/dev/null) || exit 1
on 20-25 ip netns exec $A $B/pgbench -n -M prepared -c ${CLIENTS:-300} -j 6 -R ${TPS:-20000} -T 600 -D users=250000 -D regions=2500 -D bands=3 $(for s in ping@460 create@100 assign@122 start@120 finish@120 triage@40 move_house@15 purge@18 access@5; do echo -f $T/tx/${s/@/.sql@}; done) --max-tries 3 postgres://postgres@127.0.0.1/postgres > pgbench.log 2>&1 & G=$!
sleep 2
for run in "$@"; do set -- $run; trip=$1; shift
  on 18-19 ip netns exec $A ./link $((trip / 2)) & L=$!; sleep .3
  ip -n $A link set far netns $R; ip -n $A addr add 10.77.0.1/24 dev near; ip -n $R addr add 10.77.0.2/24 dev far
  ip -n $A link set near up txqueuelen 20000; ip -n $R link set far up txqueuelen 20000; echo "round trip $trip us"
  (on 26-31 ip netns exec $R ${BARE:-$W/bare.bin} -db "postgres://postgres@10.77.0.1/postgres?sslmode=disable" -n $N "$@" 2>errors) || cat errors
  sleep .3; kill $L; wait $L 2>/dev/null; L=
done
