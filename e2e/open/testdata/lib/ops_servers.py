"""PostgreSQL servers that can be copied, stopped and promoted, and one address that can be moved among them."""
import atexit, contextlib, glob, os, shutil, socket, subprocess, threading, time
import fleet
from drive import WORKLOADS, psql
from fleet import SCRATCH, free_address

BIN = os.environ.get("PG_BIN") or max(glob.glob("/usr/lib/postgresql/*/bin"))
AS_OWNER = ["runuser", "-u", "postgres", "--"] if os.geteuid() == 0 else []
SYNC_SLOTS = ("sync_replication_slots = on", "hot_standby_feedback = on")


class Server:
    """A new primary with prelude.sql loaded, or a standby of `primary` that has a slot of its name there."""

    def __init__(self, name, primary=None, settings=(), bin=BIN, start=True):
        self.name, self.bin, self.home, self.address = name, bin, f"{SCRATCH}/{name}", free_address()
        self.data, self.url = self.home + "/data", f"postgres://postgres@{self.address}/postgres"
        os.mkdir(self.home)
        if AS_OWNER:
            shutil.chown(self.home, "postgres")
        if primary:
            self.run("pg_basebackup", "-d", primary.url, "-R", "-c", "fast", "-C", "-S", name, "--no-sync")
        else:
            self.run("initdb", "-U", "postgres", "--locale=C.UTF-8", "--no-sync", "--data-checksums")
        self.configure(*settings)
        atexit.register(self.run, "pg_ctl", "stop", "-m", "immediate", check=False)
        if start:
            self.start()
            if not primary:
                psql(self.url, (WORKLOADS / "prelude.sql").read_text())

    def configure(self, *settings):
        with open(self.data + "/postgresql.conf", "a") as conf:
            print(f"port = {self.address.split(':')[1]}", "listen_addresses = '127.0.0.1'", f"unix_socket_directories = '{self.home}'",
                  "timezone = UTC", "wal_level = logical", "max_slot_wal_keep_size = 1GB", *settings, sep="\n", file=conf)

    def run(self, program, *args, check=True):
        done = subprocess.run([*AS_OWNER, f"{self.bin}/{program}", "-D", self.data, *args], cwd=self.home, capture_output=True, text=True)
        if check and done.returncode:
            raise RuntimeError(f"{program}: {done.stderr.strip()[-300:]}")
        return done

    def start(self):
        self.run("pg_ctl", "-w", "-l", self.home + "/log", "start")

    def stop(self, mode="fast"):
        self.run("pg_ctl", "-w", "stop", "-m", mode)

    def promote(self):
        self.run("pg_ctl", "-w", "promote")

    def sql(self, *statements):
        return psql(self.url, *statements)


class Address:
    """Leads each new connection to `self.server`. Open connections stay where they are, as when a name in the DNS moves."""

    def __init__(self, server, delay=0):
        self.server, self.delay, self.listener = server, delay, socket.create_server(("127.0.0.1", 0))
        self.address = "127.0.0.1:%d" % self.listener.getsockname()[1]
        self.url, self.used_at = f"postgres://postgres@{self.address}/postgres", time.monotonic()
        threading.Thread(target=self._accept, daemon=True).start()

    def _accept(self):
        while True:
            near, _ = self.listener.accept()
            self.used_at = time.monotonic()
            try:
                far = socket.create_connection(("127.0.0.1", int(self.server.address.split(":")[1])))
            except OSError:
                near.close()
                continue
            for pair in (near, far), (far, near):
                pair[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self._pipe, args=pair, daemon=True).start()

    def _pipe(self, source, target):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                time.sleep(self.delay)
                target.sendall(data)
        for end in source, target:
            with contextlib.suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)
        source.close()


def release_0_2_0():
    """That release's binary: FANLIGHT_0_2_0_BIN, or else built from git's history."""
    if given := os.environ.get("FANLIGHT_0_2_0_BIN"):
        return given
    os.environ.pop("FANLIGHT_RELEASED_BIN", None)
    fleet.RELEASED = "ea833c5"
    return fleet.released()
