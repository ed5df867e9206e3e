# A long hunt in a vast mesh
