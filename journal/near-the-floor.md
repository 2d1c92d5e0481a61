# Bringing the cost of a row nearer its floor
