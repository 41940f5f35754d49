# A path's history on the server
