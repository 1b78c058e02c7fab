# Records
