\set user random(0, :users - 1)
UPDATE profiles SET full_name = CASE WHEN full_name LIKE '% Jr' THEN left(full_name, -3) ELSE full_name || ' Jr' END WHERE id = id_of('user', :user);
