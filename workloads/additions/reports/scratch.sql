CREATE TEMP TABLE scratch ON COMMIT DROP AS SELECT id, title, price FROM jobs WHERE id < 100;
