# Storing an answer as a table
