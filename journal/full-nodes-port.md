# Porting the work on full nodes
