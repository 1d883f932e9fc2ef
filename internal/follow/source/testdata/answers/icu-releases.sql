-- Releases of ICU differ in these.
CREATE TABLE people (name text COLLATE "und-x-icu" PRIMARY KEY)
INSERT INTO people VALUES ('O’Brien'), ('O''Connor'), ('O’Neill'), ('O''Shea'), ('a'), ('🥲'), ('🫠'), ('🫩'), ('৴'), ('1'), ('₨'), (U&'\A7C7'), (U&'\A7CB')
? SELECT string_agg(name || lower(name), ' ' ORDER BY name) FROM people
