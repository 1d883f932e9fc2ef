#!/bin/bash
# trial.sh seed | trial.sh N "readers of run 0" "readers of run 1" ...: each call makes the next run. The database has cores 0-19.
S=/var/tmp/bare; B=/var/tmp/pg18/bin; mkdir -p $S; as=; [ $(id -u) = 0 ] && { chown postgres $S; as="runuser -u postgres --"; }
W=$PWD; cd $S; [ -d data ] || $as $B/initdb -D data -U postgres --locale=C.UTF-8 --no-sync >/dev/null
P=$(python3 -c "import socket;s=socket.socket();s.bind(('127.0.0.1',0));print(s.getsockname()[1])")
taskset -c 0-19 $as $B/pg_ctl -D data -w -l log start -o "-p $P -k $S -h 127.0.0.1 -c wal_level=logical -c timezone=UTC -c shared_buffers=8GB -c max_wal_size=20GB -c min_wal_size=20GB -c checkpoint_timeout=30min -c max_connections=700 -c max_wal_senders=20 -c max_replication_slots=20" >/dev/null || exit 1
trap '$as $B/pg_ctl -D $S/data stop >/dev/null' EXIT
U="postgres://postgres@127.0.0.1:$P/postgres?sslmode=disable"; T=$W/workloads/tallyhouse
if [ $1 = seed ]; then
  [ -e seeded ] && exit; touch seeded
  $B/psql -q "$U" -f $W/../shared/prelude.sql -f $T/schema.sql -v users=250000 -v regions=2500 -v history=2 -f $T/seed.sql -c "vacuum (freeze,analyze)" -c "
create publication everything for table jobs, technicians, customers, region_members;
create publication jobs for table jobs; create publication others for table technicians, customers, region_members;
create publication half for table jobs where (id%2=0), technicians where (id%2=0), customers where (id%2=0), region_members where (user_id%2=0);
create publication narrow for table jobs(id,status,due_at), technicians(id,lat,lon), customers(id), region_members;
create publication nothing"
  for i in $(seq 200); do echo "select pg_logical_emit_message(false,'',''); select pg_switch_wal();"; done | $B/psql -q "$U" >/dev/null; exit
fi
n=$(cat count 2>/dev/null || echo 0); echo $((n+1)) > count; N=$1; shift $((n+1))
taskset -c 20-25 $B/pgbench -n -M prepared -c 300 -j 6 -R 20000 -T 600 -D users=250000 -D regions=2500 -D bands=3 $(for s in ping@460 create@100 assign@122 start@120 finish@120 triage@40 move_house@15 purge@18 access@5; do echo -f $T/tx/${s/@/.sql@}; done) --max-tries 3 "$U" > pgbench.log 2>&1 & G=$!
sleep 3; steal=$(awk '/^cpu /{print $9}' /proc/stat)
taskset -c 26-31 $W/bare.bin -db "$U" -n $N $1 2>errors || cat errors
kill $G; echo "withheld_s $(( ($(awk '/^cpu /{print $9}' /proc/stat) - steal) / 100 ))"
# 
