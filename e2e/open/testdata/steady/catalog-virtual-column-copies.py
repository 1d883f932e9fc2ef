"""Adding a virtual generated column amid writes, which rewrites nothing, resets nobody who does not read it."""
import sys
from catalog_steps import *

column = "int DEFAULT 2" if CONTROL else "int GENERATED ALWAYS AS (n * 2) VIRTUAL"
watch, wrong, outdated = follow(["CREATE TABLE items (id int PRIMARY KEY, n int)"], "SELECT id FROM items",
                                [f"INSERT INTO items VALUES (1, 1); ALTER TABLE items ADD twice {column}; INSERT INTO items VALUES (2, 2)"])
reasons = [e["reason"] for e in watch.of("reset")[1:]]
finish(not (reasons or wrong or outdated), f"resets: {reasons}")
