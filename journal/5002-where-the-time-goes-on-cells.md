# Where the time goes on cells
