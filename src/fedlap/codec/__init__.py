"""Update quantiser, fixed-point fold and block patch."""
