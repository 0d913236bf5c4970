"""Reading and writing the CSV files that users keep in spreadsheets."""
