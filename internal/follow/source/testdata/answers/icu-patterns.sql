-- Classes follow the collation of the arguments, also in functions that return rows.
CREATE TABLE posts (id int PRIMARY KEY, plain text COLLATE "C", body text COLLATE "und-x-icu", own text)
INSERT INTO posts SELECT id, t, t, t FROM unnest(ARRAY['fix the  boiler #todo', U&'10\00A0km, $5 ', '#Café éboiler', '#コーヒー #नमस्ते 2º']) WITH ORDINALITY x (t, id)
? SELECT id, body ~* '\yboiler\y', plain ~* '\yboiler\y', plain ~* 'CAFé', regexp_replace(body, '\s+', '_', 'g'), regexp_replace(own, '\s*$', '.', 'g') FROM posts ORDER BY id
? SELECT id, word FROM posts, regexp_split_to_table(body, '\W+') WITH ORDINALITY x (word, n) ORDER BY id, n
? SELECT id, word FROM posts, regexp_split_to_table(plain, '\W+') WITH ORDINALITY x (word, n) ORDER BY id, n
? SELECT id, word FROM posts, regexp_split_to_table(own, '\W+') WITH ORDINALITY x (word, n) ORDER BY id, n
? SELECT regexp_matches(body, '#(\w+)', 'g'), regexp_matches(body, '#(\w+)', 'g') FROM posts WHERE id = 3
? SELECT regexp_matches(body COLLATE "C", '#(\w+)', 'g') FROM posts WHERE id = 3
? SELECT regexp_matches(body, '#(\w+)', 'g'), regexp_matches(body COLLATE "C", '#(\w+)', 'g') FROM posts WHERE id = 3
? SELECT id, found FROM posts, regexp_matches(body, 'CAFÉ|[[:punct:]]', 'gi') WITH ORDINALITY x (found, n) ORDER BY id, n
