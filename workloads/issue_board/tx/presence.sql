\set user random(0, :users - 1)
UPDATE profiles SET last_seen_at = now() WHERE id = id_of('user', :user);
