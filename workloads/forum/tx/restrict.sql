-- A big site closes an open category to all but its staff, or opens it again.
\set group random(0, :users / 125 - 1)
UPDATE categories SET read_restricted = NOT read_restricted WHERE id = :group * 2;
