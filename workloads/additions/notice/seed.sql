INSERT INTO notices (id, published, message, revision) VALUES (1, true, 'Welcome', 0);
