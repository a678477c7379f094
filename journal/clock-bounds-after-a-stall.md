# Clock bounds after a stall
