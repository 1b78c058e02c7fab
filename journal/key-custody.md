# Who holds the keys
