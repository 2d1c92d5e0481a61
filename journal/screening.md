# A top-k across families that bounds first
