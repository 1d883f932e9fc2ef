"""pgbench of PostgreSQL 18 initialises and runs its own benchmark on the stand-in."""
import sys
from drive import *
from fleet import tool

with Dev("--empty", "--nodes", "1") as dev:
    steps = ["-I", "dtGvp"] if os.environ.get("CONTROL") else []  # The control makes the rows on the server.
    for arguments in (["-i", *steps], ["-t", "20"]):
        done = subprocess.run([tool("pgbench"), *arguments, dev.db], capture_output=True, text=True, timeout=90)
        if done.returncode:
            finish(False, f"pgbench {arguments[0]}: " + next((line for line in done.stderr.splitlines() if "error" in line), "failed"))
finish(True, "pgbench made its tables and ran")
