"""A primary, and a standby that synchronises slots over a link that can be slow or break. It needs PostgreSQL 17 or later."""
import atexit, contextlib, os, queue, shutil, socket, subprocess, threading, time
from drive import WORKLOADS, finish, psql, wait_for
from fleet import SCRATCH, cluster, command, free_address, setup, tool

AS_OWNER = ["runuser", "-u", "postgres", "--"] if os.geteuid() == 0 else []
CONTROL = bool(os.environ.get("CONTROL"))


class Server:
    def __init__(self, name, primary=None):
        self.home, self.address = f"{SCRATCH}/{name}", free_address()
        self.url = f"postgres://postgres@{self.address}/postgres"
        os.mkdir(self.home)
        if AS_OWNER:
            shutil.chown(self.home, "postgres")
        if primary:
            self.run("pg_basebackup", "-d", primary, "-R", "-c", "fast", "-C", "-S", name, "--no-sync")
        else:
            self.run("initdb", "-U", "postgres", "--locale=C.UTF-8", "--no-sync")
        with open(self.home + "/data/postgresql.conf", "a") as conf:
            conf.write(f"port = {self.address.split(':')[1]}\nlisten_addresses = '127.0.0.1'\nunix_socket_directories = '{self.home}'\ntimezone = UTC\n"
                       "wal_level = logical\nmax_slot_wal_keep_size = 1GB\nsync_replication_slots = on\nhot_standby_feedback = on\nfsync = off\n")
        self.run("pg_ctl", "-w", "start")
        atexit.register(self.run, "pg_ctl", "stop", "-m", "immediate", check=False)

    def run(self, program, *args, check=True):
        subprocess.run([*AS_OWNER, tool(program), "-D", self.home + "/data", *args], check=check, cwd=self.home, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)


def background(work, *args):
    threading.Thread(target=work, args=args, daemon=True).start()


class Pair:
    """The log reaches the standby after `delay` seconds. It ends once `broken` is set, or where it has the bytes `breaks_at`."""

    def __init__(self, *statements):
        self.delay, self.broken, self.breaks_at = 0, False, None
        self.old = Server("old")
        psql(self.old.url, (WORKLOADS / "prelude.sql").read_text(), *statements)
        engine, listener = setup(self.old.url), socket.create_server(("127.0.0.1", 0))
        background(self._relay, listener)
        self.new = Server("new", f"postgres://postgres@127.0.0.1:{listener.getsockname()[1]}/postgres")
        psql(self.old.url, "ALTER SYSTEM SET synchronized_standby_slots = 'new'", "SELECT pg_reload_conf()")
        self.nodes = cluster(engine.replace(self.old.address, f"{self.old.address},{self.new.address}"), 3)
        if not wait_for(self._synced, 70):
            finish(False, "the standby got no copy of the slot")

    def fail_over(self):
        self.old.run("pg_ctl", "stop", "-m", "immediate")
        self.new.run("pg_ctl", "-w", "promote")
        command("follow", "--admin", self.nodes[0].admin, self.new.address)

    def _synced(self):
        psql(self.old.url, "SELECT pg_log_standby_snapshot()", "SELECT pg_sleep(0.3)")
        return psql(self.new.url, "SELECT count(*) FROM pg_replication_slots WHERE synced AND NOT temporary") != "0"

    def _relay(self, listener):
        with contextlib.suppress(OSError), listener:
            while True:
                standby = listener.accept()[0]
                if self.broken:  # A login that hangs would hold up the primary's end before version 18.
                    standby.close()
                    continue
                primary = socket.create_connection(("127.0.0.1", int(self.old.address.split(":")[1])))
                for end in standby, primary:
                    end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                background(self._carry, standby, primary, False)
                background(self._carry, primary, standby, True)

    def _carry(self, source, to, is_log):
        under_way = queue.Queue()

        def deliver():
            with contextlib.suppress(OSError):
                for due, data in iter(under_way.get, None):
                    time.sleep(max(0, due - time.monotonic()))
                    to.sendall(data)
                to.shutdown(socket.SHUT_RDWR)
        background(deliver)
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 20):
                if self.breaks_at and self.breaks_at in data:
                    self.broken = True
                if not (is_log and self.broken):
                    under_way.put((time.monotonic() + is_log * self.delay, data))
        under_way.put(None)
